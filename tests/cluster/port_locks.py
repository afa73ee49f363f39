"""Mutual exclusion on fixed TCP ports, between all test processes of a machine."""

import errno
import socket
import time


class PortLocks:
    """A lock is an abstract socket name: it has the scope of the ports, and the kernel releases it on any exit."""

    def __init__(self):
        self.sockets_by_port = {}

    def try_acquire(self, base_port):
        """Returns True if this object holds the lock of `base_port`."""
        if base_port not in self.sockets_by_port:
            lock = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
            try:
                lock.bind(f"\0proofledger-test-ports-{base_port}")
            except OSError as error:
                lock.close()
                if error.errno != errno.EADDRINUSE:
                    raise
                return False
            self.sockets_by_port[base_port] = lock
        return True

    def acquire(self, base_port):
        """Has no timeout, because each holder's test has one."""
        while not self.try_acquire(base_port):
            time.sleep(0.05)

    def release_all(self):
        while self.sockets_by_port:
            self.sockets_by_port.popitem()[1].close()
