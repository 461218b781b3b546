/*
 * Specifies package internal/txn/lease. journal/session-lease-model.md lists the differences.
 *
 * One client session with one transaction on two partitions, of which 0 is the coordinator. The leader of
 * partition MOVING alternates between two nodes by any number of handoffs and failovers.
 * A waiter wants the transaction's lock on each partition.
 * Every sent renewal and commit stays deliverable forever, and the client may fall silent at any step.
 * The age of a lease counts ticks since the last renewal. A missing lease has the age TIMEOUT.
 *
 * Macros named BUG_* plant one bug each.
 */
#include "properties.pml"

#define ATOMICITY        1 /* the partitions end the transaction the same way */
#define ISOLATION        2 /* a transaction that lost a lock to a waiter does not commit */
#define NO_FALSE_EXPIRY  4 /* a driven transaction expires only with idle expiry, after TIMEOUT ticks of silence */
#define BOUNDED_BLOCKING 8 /* after TIMEOUT ticks of silence, a waiter can abort the holder or force its outcome */

#define TIMEOUT 2

#define NONE 0
mtype = { OPEN, PROPOSED, PREPARED, COMMITTED, ABORTED, LOST };

/* The client's view of the transaction, which only advances. A renewal reports it. */
#define NOT_BEGUN 0 /* above the renewal's highest sequence number */
#define DRIVEN 1
#define ABANDONED 2

typedef Partition {
	mtype state;    /* LOST: the context is gone, and there is no record */
	bit leader;
	bit is_sealed;
	byte sealed_age;
	bit is_abandoned;
	bit has_lost_lock;
	byte silence    /* ticks since the serving leader received a message; only for the properties */
}

Partition partition[2];
byte lease_age[2] = TIMEOUT; /* by node */
bit has_unread_renewal[2];
byte client_view;
bit has_sent_commit;
bit has_idle_expiry;
bit is_forced;               /* the coordinator was asked to force the outcome */
byte prepared_votes;         /* at the coordinator; one bit per partition */
mtype outcome;
byte session_silence = TIMEOUT; /* ticks since any node read a message; only for the properties */

#define self partition[p]
#define get_min(a, b) ((a) < (b) -> (a) : (b))
#define advance_age(age) age = get_min(age + 1, TIMEOUT)
#define advance_silence(p) partition[p].silence = (partition[p].state == OPEN) * get_min(partition[p].silence + 1, TIMEOUT)
#define is_served_by(p, node) (partition[p].leader == node && !partition[p].is_sealed)
#define is_silent (lease_age[self.leader] == TIMEOUT)
#define has_commit (partition[0].state == COMMITTED || partition[1].state == COMMITTED)

#if defined(BUG_PROPOSED_HOLDER_ABORTED)
#define is_unprepared (self.state == OPEN || self.state == PROPOSED)
#elif defined(BUG_PREPARED_HOLDER_ABORTED)
#define is_unprepared (self.state == OPEN || self.state == PREPARED)
#else
#define is_unprepared (self.state == OPEN)
#endif

#ifdef BUG_IDLE_EXPIRY_IGNORED
#define can_expire (is_unprepared && (self.is_abandoned || is_silent))
#else
#define can_expire (is_unprepared && (self.is_abandoned || is_silent && has_idle_expiry))
#endif

#ifdef BUG_SILENCE_FORCES_NOTHING
#define can_force (self.state == PREPARED && self.is_abandoned)
#else
#define can_force (self.state == PREPARED && (self.is_abandoned || is_silent))
#endif

#define is_blocking (!self.is_sealed && (self.state == OPEN || self.state == PREPARED) && !can_expire && !can_force)

#if defined(BUG_NO_HIGHEST_SEQUENCE)
#define is_omitted(view) (view != DRIVEN)
#elif defined(BUG_RENEWAL_NAMES_NOTHING)
#define is_omitted(view) false
#else
#define is_omitted(view) (view == ABANDONED)
#endif

inline apply_renewal(p, view) {
	if
	:: is_served_by(p, node) && self.state != NONE ->
		self.is_abandoned = self.is_abandoned || is_omitted(view);
#ifdef BUG_RENEWAL_REVIVES_CONTEXT
		if :: view == DRIVEN && self.state == LOST -> self.state = OPEN :: else fi;
#endif
		check(BOUNDED_BLOCKING, view != ABANDONED || !is_blocking)
	:: else
	fi
}

inline read_renewal(reported_view) {
	has_unread_renewal[node] = 0; lease_age[node] = 0; session_silence = 0;
	apply_renewal(0, reported_view); apply_renewal(1, reported_view)
}

proctype receive_renewals(bit node) {
end:
	do
	:: d_step {
		has_unread_renewal[node] = 1;
		if :: is_served_by(0, node) -> partition[0].silence = 0 :: else fi;
		if :: is_served_by(1, node) -> partition[1].silence = 0 :: else fi
	}
	:: d_step { has_unread_renewal[node] -> read_renewal(NOT_BEGUN) }
	:: d_step { has_unread_renewal[node] && client_view >= DRIVEN -> read_renewal(DRIVEN) }
	:: d_step { has_unread_renewal[node] && client_view == ABANDONED -> read_renewal(ABANDONED) }
	od
}

#ifdef BUG_RENEWAL_QUEUED
#define is_lease_current true
#else
#define is_lease_current (!has_unread_renewal[self.leader])
#endif

proctype lead_partition(bit p) {
end:
	do
	/* The first statement takes the lock, and counts as a renewal. */
	:: d_step {
		!self.is_sealed && self.state == NONE && client_view >= DRIVEN ->
		self.state = OPEN; self.silence = 0; session_silence = 0;
#ifndef BUG_STATEMENT_STARTS_NO_LEASE
		lease_age[self.leader] = 0
#endif
	}
	:: d_step { !self.is_sealed && self.state == OPEN && has_sent_commit -> self.state = PROPOSED }
	:: d_step { self.state == PROPOSED -> self.state = PREPARED }
	:: d_step {
		!self.is_sealed && is_lease_current && can_expire ->
		check(NO_FALSE_EXPIRY, client_view == ABANDONED || has_idle_expiry && self.silence == TIMEOUT);
		self.has_lost_lock = 1;
		if :: self.state == OPEN -> self.state = LOST :: self.state == PREPARED -> self.state = ABORTED :: else fi
	}
#ifdef BUG_EXPIRY_NOT_IN_HANDOFF
	:: d_step { self.is_sealed && can_expire -> self.has_lost_lock = 1 }
#endif
	:: d_step { !self.is_sealed && can_force -> is_forced = 1 }
	/* The coordinator's query returns the prepare record, or logs a refusal. It waits for a proposed record. */
	:: d_step {
		is_forced && outcome == NONE && !self.is_sealed && self.state != PROPOSED ->
		if
		:: self.state == PREPARED || self.state == COMMITTED ->
			prepared_votes = prepared_votes | 1 << p;
			outcome = (prepared_votes == 3 -> COMMITTED : NONE)
		:: else -> self.state = ABORTED; outcome = ABORTED
		fi
	}
	:: d_step { !self.is_sealed && self.state == PREPARED && outcome != NONE -> self.state = outcome }
	/* The client has both votes, and reports the commit. */
	:: d_step {
		!self.is_sealed && self.state == PREPARED && (partition[1 - p].state == PREPARED || partition[1 - p].state == COMMITTED) ->
		self.state = COMMITTED
	}
	:: d_step { p == MOVING && !self.is_sealed && self.state != PROPOSED && is_lease_current -> self.is_sealed = 1; self.sealed_age = lease_age[self.leader] }
	:: d_step {
		self.is_sealed ->
		self.leader = 1 - self.leader;
#if defined(BUG_HANDOFF_RENEWS_LEASE)
		lease_age[self.leader] = 0;
#elif defined(BUG_HANDOFF_OVERWRITES_LEASE)
		lease_age[self.leader] = self.sealed_age;
#elif !defined(BUG_LEASE_NOT_MOVED)
		lease_age[self.leader] = get_min(lease_age[self.leader], self.sealed_age);
#endif
		/* The ticks between seal and takeover do not count toward the bound. */
		session_silence = get_min(session_silence, self.sealed_age);
		self.is_sealed = 0; self.sealed_age = 0
	}
	/* A failover keeps only the records. */
	:: d_step {
		p == MOVING ->
		self.leader = 1 - self.leader; self.is_sealed = 0; self.sealed_age = 0; self.is_abandoned = 0;
		if :: self.state == OPEN || self.state == PROPOSED -> self.state = LOST :: else fi;
		if :: p == 0 -> is_forced = 0; prepared_votes = 0 :: else fi
	}
	:: d_step {
		check(ATOMICITY, !has_commit || self.state == PREPARED || self.state == COMMITTED);
		check(ISOLATION, !has_commit || !self.has_lost_lock);
		check(BOUNDED_BLOCKING, session_silence < TIMEOUT || !is_blocking || self.state == OPEN && !has_idle_expiry)
	}
	od
}

init {
	atomic {
		if :: has_idle_expiry = 1 :: skip fi;
		run lead_partition(0); run lead_partition(1); run receive_renewals(0); run receive_renewals(1)
	}
end:
	do
	:: d_step { client_view < ABANDONED -> client_view++ }
	:: d_step { client_view == DRIVEN && partition[0].state != NONE && partition[1].state != NONE -> has_sent_commit = 1 }
	:: d_step {
		advance_age(lease_age[0]); advance_age(lease_age[1]); advance_age(session_silence);
		advance_silence(0); advance_silence(1)
	}
	od
}
