"""Telling a faulty run from a sick node, and both from bad luck.

Counting failures cannot do it, because enough outside faults reach any count. So work that keeps
failing is quarantined: it runs alone, and on other nodes. It is faulty only if it fails there
several times in a row, on enough nodes. Its deaths count only while no other worker dies, over
rests much longer than its tries, since whatever kills at random would far sooner strike in a rest.

A failure counts against a node only once the same work has succeeded on another. A faulty run
succeeds nowhere, so it cannot get any node set aside.
"""
