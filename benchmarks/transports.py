"""`benchmarks.calls` over other transports, to choose one. It needs grpcio, pyzmq and pynng."""

import os
import pickle
import ssl
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

from benchmarks import calls
from skyfacet.network.certificates import Authority, Keys
from skyfacet.runtime.streams.channels import Channel
from tests.faults import network, sandbox

THERE, PORT = "10.0.0.2", 7407


class StandardTls(Channel):
    def __init__(self, connection, keys, is_caller):
        context = keys.client_context() if is_caller else keys.server_context()
        context.check_hostname = False
        super().__init__(connection)
        self.socket, self.context, self.is_caller, self.tls = connection, context, is_caller, None

    def move(self, method, pieces):
        if not self.tls:
            self.tls = self.context._wrap_socket(self.socket, not self.is_caller)
        moved, self.awaits_room = 0, False
        try:
            for piece in pieces:
                while piece:
                    count = method(piece)
                    if not count:
                        raise ConnectionError
                    moved, piece = moved + count, piece[count:]
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLWantWriteError:
            self.awaits_room = True
        return moved

    def write(self, pieces):
        return self.move(lambda piece: self.tls.write(piece), pieces)

    def read(self, space):
        return self.move(lambda piece: self.tls.read(len(piece), piece), [space])


def choose_channel(kind, keys):
    if kind == "ssl":
        calls.Streams._secure = lambda _, plain, is_caller: StandardTls(plain, keys, is_caller)
    if kind == "clear":
        calls.Streams._secure = lambda _, plain, is_caller: Channel(plain)


def answer(request):
    id, method, args = pickle.loads(request)
    return pickle.dumps((id, getattr(calls.Host(), method)(*args)), 5)


def nng_tls(pynng, mode, keys):
    config = pynng.TLSConfig(mode, ca_string=keys.ca.read_text(), auth_mode=0)
    config.set_own_cert(keys.certificate.read_text(), keys.key.read_text())
    return config


def serve(kind, keys):
    pem = [each.read_bytes() for each in (keys.key, keys.certificate, keys.ca)]
    if kind == "grpc":
        import grpc

        server = grpc.server(ThreadPoolExecutor(8), options=[("grpc.max_send_message_length", -1)])
        method = grpc.unary_unary_rpc_method_handler(lambda request, _: answer(request))
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("h", {"m": method})])
        server.add_secure_port(f"{THERE}:{PORT}", grpc.ssl_server_credentials([pem[:2]], pem[2], 1))
        server.start()
        print(flush=True)
        threading.Event().wait()
    elif kind == "zmq":
        import zmq

        own = zmq.Context().socket(zmq.PAIR)
        public, own.curve_secretkey = zmq.curve_keypair()
        own.curve_server = True
        own.bind(f"tcp://{THERE}:{PORT}")
        print(public.decode(), flush=True)
        while True:
            own.send(answer(own.recv()), copy=False)
    elif kind == "nng":
        import pynng

        own = pynng.Pair0(tls_config=nng_tls(pynng, pynng.TLSConfig.MODE_SERVER, keys))
        own.listen(f"tls+tcp://{THERE}:{PORT}")
        print(flush=True)
        while True:
            own.send(answer(own.recv()))
    choose_channel(kind, keys)
    calls.serve(f"host@{THERE}:{calls.PORT}", keys.folder)


def connect(kind, keys, line):
    ids, early = count(), {}

    def over(send, receive):
        class Reply:
            def __init__(self, method, *args):
                self.id, self.value = next(ids), None
                send(pickle.dumps((self.id, method.__name__, args)))

            def result(self):
                while self.id not in early:
                    early.update([pickle.loads(receive())])
                return early.pop(self.id)

        return [Reply]

    if kind == "grpc":
        import grpc

        pem = [each.read_bytes() for each in (keys.ca, keys.key, keys.certificate)]
        options = [("grpc.max_receive_message_length", -1), ("grpc.enable_http_proxy", 0)]
        channel = grpc.secure_channel(
            f"{THERE}:{PORT}", grpc.ssl_channel_credentials(*pem), options
        )
        call = channel.unary_unary("/h/m", response_deserializer=lambda data: pickle.loads(data)[1])
        return [lambda method, *args: call.future(pickle.dumps((0, method.__name__, args)))]
    if kind == "zmq":
        import zmq

        own = zmq.Context().socket(zmq.PAIR)
        own.curve_publickey, own.curve_secretkey = zmq.curve_keypair()
        own.curve_serverkey = line.strip()
        own.connect(f"tcp://{THERE}:{PORT}")
        return over(own.send, lambda: own.recv(copy=False).buffer)
    if kind == "nng":
        import pynng

        own = pynng.Pair0(tls_config=nng_tls(pynng, pynng.TLSConfig.MODE_CLIENT, keys))
        own.recv_max_size, own.recv_buffer_size, own.send_buffer_size = 0, 32, 32
        own.dial(f"tls+tcp://{THERE}:{PORT}", block=True)
        return over(own.send, own.recv)
    choose_channel(kind, keys)
    return calls.connections_to(
        calls.Streams(calls.SECRET, keys=keys.folder), f"host@{THERE}:7406", 1
    )


if __name__ == "__main__":
    calls.allocator.reuse_buffers()
    if sys.argv[1] == "serve":
        serve(sys.argv[2], Keys(Path(sys.argv[3])))
    sandbox.enter()
    far, kind, calls.SIZES = network.Network().add("far"), sys.argv[1], (1 << 10, 1 << 22)
    with tempfile.TemporaryDirectory() as folder:
        keys = Authority.from_secret(os.urandom(32)).issue(Path(folder), [THERE])
        command = [
            *far.prefix,
            sys.executable,
            "-m",
            "benchmarks.transports",
            "serve",
            kind,
            folder,
        ]
        host = subprocess.Popen(command, stdout=subprocess.PIPE)
        print(kind, calls.measure(connect(kind, keys, host.stdout.readline()), 1.5), flush=True)
        host.kill()
    os._exit(0)
