"""Run by xradio's own interpreter: converts Measurement Sets, and checks them against the schema.

Its one argument is JSON: a list of keywords for `convert_msv2_to_processing_set`.
"""

import json
import sys

from xradio.measurement_set import convert_msv2_to_processing_set, open_processing_set
from xradio.schema.check import check_datatree

for keywords in json.loads(sys.argv[1]):
    convert_msv2_to_processing_set(**keywords)
    partitions = open_processing_set(keywords["out_file"])
    issues = check_datatree(partitions)
    if issues or not partitions.children:
        sys.exit(f"{keywords['out_file']} does not follow the schema: {issues}")
