#include "textflag.h"

#define SYS_read 0
#define SYS_dup2 33
#define SYS_clone 56
#define SYS_exit 60
#define SYS_prctl 157
#define SYS_close_range 436
#define CLONE_VM 0x100
#define PR_SET_PDEATHSIG 1
#define SIGCONT 18

// func cloneHolder(pipeDescriptor, keptDescriptor uintptr) int
TEXT ·cloneHolder(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ pipeDescriptor+0(FP), R12
	MOVQ keptDescriptor+8(FP), R13

	// clone(CLONE_VM, 0)
	MOVQ $CLONE_VM, DI
	XORL SI, SI
	MOVQ $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ holder
	MOVQ AX, ret+16(FP)
	RET

holder:
	// The stack belongs to the parent, so the holder uses only registers. Any error ends it.
	// prctl(PR_SET_PDEATHSIG, SIGCONT), since a stopped holder would keep keptDescriptor open after the parent's end.
	MOVQ $PR_SET_PDEATHSIG, DI
	MOVQ $SIGCONT, SI
	MOVQ $SYS_prctl, AX
	SYSCALL
	TESTQ AX, AX
	JMI exit

	// dup2(pipeDescriptor, 0)
	MOVQ R12, DI
	XORL SI, SI
	MOVQ $SYS_dup2, AX
	SYSCALL
	TESTQ AX, AX
	JMI exit

	// dup2(keptDescriptor, 1)
	MOVQ R13, DI
	MOVQ $1, SI
	MOVQ $SYS_dup2, AX
	SYSCALL
	TESTQ AX, AX
	JMI exit

	// close_range(2, ~0, 0)
	MOVQ $2, DI
	MOVQ $-1, SI
	XORL DX, DX
	MOVQ $SYS_close_range, AX
	SYSCALL
	TESTQ AX, AX
	JMI exit

	// read(0, NULL, 1) returns once the parent's descriptors are closed.
	XORL DI, DI
	XORL SI, SI
	MOVQ $1, DX
	MOVQ $SYS_read, AX
	SYSCALL

exit:
	XORL DI, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	JMP exit
