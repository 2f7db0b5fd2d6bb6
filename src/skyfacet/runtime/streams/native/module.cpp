// The loop over TLS records of tls.py. _native.pyi documents it.
#include <pybind11/pybind11.h>

#include <algorithm>
#include <cstdint>
#include <vector>

namespace py = pybind11;

namespace {

using Transfer = int (*)(void* connection, void* bytes, int count);  // SSL_read or SSL_write
using Diagnose = int (*)(const void* connection, int returned);      // SSL_get_error

std::pair<py::ssize_t, int> repeat(std::uintptr_t transfer, std::uintptr_t diagnose, std::uintptr_t connection,
                                   py::list pieces, bool fills) {
  std::vector<py::buffer_info> buffers;
  for (py::handle piece : pieces) {
    buffers.push_back(piece.cast<py::buffer>().request(fills));
    const py::buffer_info& last = buffers.back();
    if (last.ndim != 1 || last.itemsize != 1 || last.strides[0] != 1) throw py::value_error("pieces are flat bytes");
  }
  py::gil_scoped_release release;
  void* const tls = reinterpret_cast<void*>(connection);
  py::ssize_t moved = 0;
  for (const py::buffer_info& buffer : buffers)
    for (py::ssize_t at = 0; at < buffer.size;) {
      const int most = int(std::min<py::ssize_t>(buffer.size - at, 1 << 30));
      const int count = reinterpret_cast<Transfer>(transfer)(tls, static_cast<char*>(buffer.ptr) + at, most);
      if (count <= 0) return {moved, reinterpret_cast<Diagnose>(diagnose)(tls, count)};
      at += count;
      moved += count;
    }
  return {moved, 0};
}

}  // namespace

PYBIND11_MODULE(_native, module) { module.def("repeat", repeat); }
