/*
 * The use of one sealed handoff by a later leader than the one whose first entry has consumed it.
 * check.sh verifies it.
 *
 * The log after the seal holds the first entries of some terms. A leader appends its entry, may
 * learn that it is committed, and only then serves. It then executes statements without logging
 * anything. It can be deposed at any point without noticing, and its process can restart.
 *
 * Macros named BUG_* plant one bug each.
 */

#include "properties.pml"

/* Properties. */
#define ONE_USE      1 /* at most one leader serves with the handoff */
#define HANDOFF_KEPT 2 /* it is lost only after a leader has served or failed */

#define TERM_COUNT 4
#define NODE_COUNT 3
#define NO_TERM    255

/* The set of terms with an entry in the newest leader's log, and those known to be committed. */
byte logged_terms, committed_terms;
byte term_count;
/* For each node: the term that it believes to lead, the terms in its log then, and its unserved terms. */
byte led_term[NODE_COUNT] = NO_TERM;
byte preceding_terms[NODE_COUNT], unserved_terms[NODE_COUNT];
bool has_served[NODE_COUNT];
/* The terms that nodes have reported. A report may be delivered at any later time, or never. */
byte reported_terms;
/* Used only to state properties. */
bool is_used, has_fault;

#define is_leading(node) (led_term[node] != NO_TERM)

#ifdef BUG_SERVED_TERM_REPORTED
#define is_unserved(node) true
#else
#define is_unserved(node) (!has_served[node])
#endif

inline step_down(node) {
	if
	:: is_leading(node) && is_unserved(node) -> unserved_terms[node] = unserved_terms[node] | (1 << led_term[node])
	:: else
	fi;
	led_term[node] = NO_TERM;
	has_served[node] = false
}

/* The winner's log has all committed entries, and may lack the last uncommitted one. */
inline win_election(node, kept_terms) {
	logged_terms = kept_terms;
	preceding_terms[node] = logged_terms;
	led_term[node] = term_count;
	logged_terms = logged_terms | (1 << term_count);
	term_count++
}

#ifdef BUG_ENTRIES_PROVE_SERVICE
#define can_use_handoff(node) true
#else
#define can_use_handoff(node) ((preceding_terms[node] & ~(reported_terms | unserved_terms[node])) == 0)
#endif

/* A healthy node answers the newest leader only after it has stepped down. */
#define has_answered(other, node) (other == node || (!is_leading(other) && (unserved_terms[other] & ~reported_terms) == 0))
#ifdef BUG_ANSWERS_NOT_AWAITED
#define may_give_up(node) true
#else
#define may_give_up(node) (has_fault || (has_answered(0, node) && has_answered(1, node) && has_answered(2, node)))
#endif

#define is_committed(node) (is_leading(node) && (committed_terms & (1 << led_term[node])))

active [NODE_COUNT] proctype run_node() {
end:	do
	:: d_step { !is_leading(_pid) && term_count < TERM_COUNT -> win_election(_pid, logged_terms) }
	:: d_step { !is_leading(_pid) && term_count < TERM_COUNT -> win_election(_pid, committed_terms) }
	/* A majority acknowledges the entry. */
	:: d_step { is_leading(_pid) && led_term[_pid] == term_count - 1 -> committed_terms = logged_terms }
	:: d_step {
		is_committed(_pid) && !has_served[_pid] && can_use_handoff(_pid) ->
		check(ONE_USE, !is_used);
		is_used = true;
		has_served[_pid] = true
	}
	:: d_step {
		is_committed(_pid) && !has_served[_pid] && !can_use_handoff(_pid) && may_give_up(_pid) ->
		check(HANDOFF_KEPT, is_used || has_fault);
		has_served[_pid] = true
	}
	:: d_step { is_leading(_pid) -> step_down(_pid) }
	:: d_step { reported_terms = reported_terms | unserved_terms[_pid] }
	/* A suspicion, or a restart. */
	:: d_step { has_fault = true }
	:: d_step { has_fault = true; step_down(_pid); unserved_terms[_pid] = 0 }
	od
}
