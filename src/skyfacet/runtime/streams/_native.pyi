"""The loop over TLS records of `tls`, in C++ (see native/)."""

def repeat(
    transfer: int, diagnose: int, connection: int, pieces: list[memoryview], fills: bool
) -> tuple[int, int]:
    """Call OpenSSL, without the GIL, until it has sent or filled all the pieces or cannot go on.

    Args:
        transfer: The address of `SSL_read` or of `SSL_write`.
        diagnose: The address of `SSL_get_error`.
        connection: The address of an `SSL`, which no other thread may use meanwhile.
        pieces: Flat bytes.
        fills: Whether `transfer` writes to them.

    Returns:
        The bytes that were moved, and OpenSSL's reason for stopping early, or else 0.
    """
