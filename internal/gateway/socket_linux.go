package gateway

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// readDeliveredBytes returns the number of bytes that the peer has acknowledged. It includes
// selective acknowledgments, since the cumulative one stops while a lost packet is retransmitted.
func readDeliveredBytes(socket *net.TCPConn) (int64, error) {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var info *unix.TCPInfo
	controlErr := rawSocket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return 0, err
	}
	return int64(info.Bytes_acked) + int64(info.Sacked)*int64(info.Snd_mss), nil
}
