/* What each transaction does on each partition. Define one WORKLOAD_* macro. */

#define ABSENT 0 /* not a participant */
#define READ   1 /* reads the key in a statement */
#define UPDATE 2 /* reads the key, and writes that value plus one in its commit */
#define ADD    3 /* adds one in its commit, without a statement */

#if defined(WORKLOAD_TRANSFER)
/* Both update both keys. */
#define access(t, p) UPDATE
#elif defined(WORKLOAD_PAYMENT)
/* Each debits its home key and credits the other. */
#define access(t, p) ((t) == (p) -> UPDATE : ADD)
#elif defined(WORKLOAD_WRITE_SKEW)
/* Each updates its home key and only reads the other. */
#define access(t, p) ((t) == (p) -> UPDATE : READ)
#elif defined(WORKLOAD_SINGLE_PARTITION)
/* Transaction 0 updates both keys, and transaction 1 only its home key. */
#define access(t, p) ((t) == 1 && (p) == 0 -> ABSENT : UPDATE)
#else
#error "define a WORKLOAD_* macro"
#endif

#define reads(t, p) (access(t, p) == READ || access(t, p) == UPDATE)
#define writes(t, p) (access(t, p) == UPDATE || access(t, p) == ADD)
#define is_distributed(t) (access(t, 1 - (t)) != ABSENT)
