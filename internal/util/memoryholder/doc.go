// Package memoryholder lets the peers of a process notice its end at once, even after SIGKILL.
//
// Linux releases the address space of an ending process before its descriptors. That waits for two
// RCU grace periods if the process has used asynchronous I/O, and then frees every page, while its
// sockets stay open. The holder is a child process that shares the address space, but not the
// descriptors. The parent thus closes its sockets first, and the holder then ends and releases the rest.
//
// The holder runs no Go code, uses no stack and blocks all signals. It needs Linux 5.9 on amd64. If it
// is absent or is killed too, only the delay returns. See journal/io-path.md.
package memoryholder
