package requests

import "github.com/handoffdb/handoffdb/api"

var (
	statementType        = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitStatement, classify: classifyStatement, validate: validateStatement, IsDroppedIfLate: true, lateCopy: fencedBy("the sequence of its context, then the record of its transaction")}
	commitType           = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitCommit, classify: classifyCommit, validate: validateCommit, IsDroppedIfLate: true, lateCopy: fencedBy("the record of its transaction")}
	finishType           = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitFinish, classify: classifyAsUrgent, validate: validateFinish, IsOneWay: true, lateCopy: idempotent}
	releaseType          = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitRelease, classify: classifyAsUrgent, validate: validateRelease, lateCopy: idempotent}
	keepAliveType        = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitKeepAlive, classify: classifyAsStarted, IsOneWay: true, lateCopy: idempotent}
	statusType           = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitStatus, classify: classifyStatus, validate: validateStatus, lateCopy: idempotent}
	plainStatusType      = Type{Handler: HandlerTransactions, Access: AccessRead, visitScope: visitStatus, classify: classifyStatus, validate: validateStatus, lateCopy: idempotent}
	listTransactionsType = Type{Handler: HandlerTransactions, Access: AccessInspect, classify: classifyAsBulk, IsListing: true, lateCopy: idempotent}
	recordNoticeType     = Type{Handler: HandlerResolver, Access: AccessAdminister, classify: classifyAsStarted, validate: validateRecordNotice, IsOneWay: true, lateCopy: idempotent}
	resolveAbsentType    = Type{Handler: HandlerResolver, Access: AccessAdminister, classify: classifyAsBulk, lateCopy: idempotent}

	readType         = Type{Handler: HandlerReads, Access: AccessRead, visitScope: visitRead, classify: classifyByPriority, validate: validateRead, IsDroppedIfLate: true, lateCopy: idempotent}
	snapshotReadType = Type{Handler: HandlerSnapshots, Access: AccessRead, visitScope: visitRead, classify: classifyByPriority, validate: validateRead, IsDroppedIfLate: true, lateCopy: idempotent}
	pinType          = Type{Handler: HandlerSnapshots, Access: AccessRead, visitScope: visitPin, classify: classifyBySize, validate: validatePin, IsDroppedIfLate: true, lateCopy: fencedBy("the ID of its snapshot, if its client had no answer to it")}
	// An Unpin must not overtake its Pin, so they have the same class. Only the opener of a snapshot knows its random ID.
	unpinType = Type{Handler: HandlerSnapshots, Access: AccessRead, visitScope: visitNothing, classify: classifyBySize, validate: validateUnpin, IsOneWay: true, lateCopy: idempotent}
	// A client that relays a cut can delay commits and advance clocks, as a transaction can.
	cutType     = Type{Handler: HandlerCuts, Access: AccessWrite, classify: classifyAsUrgent, lateCopy: fencedBy("the IDs of its cut and group, and its attempt number")}
	restoreType = Type{Handler: HandlerRestore, Access: AccessAdminister, classify: classifyAsBulk, validate: validateRestore, lateCopy: fencedBy("its generation")}

	acquirePermitsType = Type{Handler: HandlerAdmission, Access: AccessRead, visitScope: visitNothing, classify: classifyAsUrgent, lateCopy: idempotent}
	feedLookupType     = Type{Handler: HandlerFeeds, Access: AccessRead, visitScope: visitNothing, classify: classifyBySize, validate: validateGetFeeds, lateCopy: idempotent}
	feedListingType    = Type{Handler: HandlerFeeds, Access: AccessInspect, classify: classifyBySize, validate: validateGetFeeds, IsListing: true, lateCopy: idempotent}
	updateFeedType     = Type{Handler: HandlerFeeds, Access: AccessAdminister, classify: classifyBySize, validate: validateUpdateFeed, IsListing: true, lateCopy: fencedBy("the ID of its feed")}
	syncFeedsType      = Type{Handler: HandlerFeeds, Access: AccessAdminister, classify: classifyAsBulk, validate: validateSyncFeeds, lateCopy: fencedBy("the version of its catalog")}
	checkForksType     = Type{Handler: HandlerFeeds, Access: AccessAdminister, classify: classifyBySize, validate: validateCheckForks, lateCopy: fencedBy("the IDs of its forks")}
	readChangesType    = Type{Handler: HandlerFeeds, Access: AccessRead, visitScope: visitReadChanges, classify: classifyBySize, validate: validateReadChanges, lateCopy: idempotent}

	snapshotLookupType  = Type{Handler: HandlerSnapshotCatalog, Access: AccessRead, visitScope: visitNothing, classify: classifyBySize, validate: validateGetSnapshots, lateCopy: idempotent}
	snapshotListingType = Type{Handler: HandlerSnapshotCatalog, Access: AccessInspect, classify: classifyBySize, validate: validateGetSnapshots, lateCopy: idempotent}
	updateSnapshotType  = Type{Handler: HandlerSnapshotCatalog, Access: AccessAdminister, classify: classifyBySize, validate: validateUpdateSnapshot, lateCopy: fencedBy("the ID of its snapshot")}
	syncSnapshotsType   = Type{Handler: HandlerSnapshots, Access: AccessAdminister, classify: classifyAsBulk, validate: validateSyncSnapshots, lateCopy: fencedBy("the version of its catalog")}

	locateType    = Type{Handler: HandlerLeader, Access: AccessRead, visitScope: visitNothing, classify: classifyAsUrgent, lateCopy: idempotent}
	placementType = Type{Handler: HandlerLeader, Access: AccessAdminister, classify: classifyAsUrgent, lateCopy: fencedBy("the term of a switch, or the generation of a move")}
	logCheckType  = Type{Handler: HandlerLeader, Access: AccessAdminister, classify: classifyAsUrgent, lateCopy: idempotent}
	splitType     = Type{Handler: HandlerLeader, Access: AccessAdminister, classify: classifyAsUrgent, validate: validateSplit, lateCopy: idempotent}

	routeLookupType  = Type{Handler: HandlerNode, Access: AccessRead, visitScope: visitNothing, classify: classifyAsUrgent, lateCopy: idempotent}
	routeListingType = Type{Handler: HandlerNode, Access: AccessRead, visitScope: visitNothing, classify: classifyAsUrgent, IsListing: true, lateCopy: idempotent}
	// Only the client of a session knows its random ID.
	renewLeaseType         = Type{Handler: HandlerNode, Access: AccessWrite, visitScope: visitNothing, classify: classifyAsUrgent, lateCopy: fencedBy("its sequence")}
	nodeStatusType         = Type{Handler: HandlerNode, Access: AccessInspect, classify: classifyAsUrgent, IsListing: true, lateCopy: idempotent}
	listingNodeCommandType = Type{Handler: HandlerNode, Access: AccessAdminister, classify: classifyAsUrgent, IsListing: true, lateCopy: idempotent}
	drainType              = Type{Handler: HandlerNode, Access: AccessAdminister, classify: classifyAsUrgent, IsListing: true, lateCopy: fencedBy("its version")}
	nodeCommandType        = Type{Handler: HandlerNode, Access: AccessAdminister, classify: classifyAsUrgent, lateCopy: idempotent}
	backupTaskType         = Type{Handler: HandlerProcess, Access: AccessAdminister, classify: classifyAsUrgent, lateCopy: fencedBy("the generation of a task that is not idempotent")}
	recoveryType           = Type{Handler: HandlerRecovery, Access: AccessAdminister, classify: classifyAsUrgent, lateCopy: fencedBy("the version and run of the node's lock")}
	lossListingType        = Type{Handler: HandlerRecovery, Access: AccessAdminister, classify: classifyAsUrgent, IsListing: true, lateCopy: idempotent}

	undeclaredType = Type{Access: AccessAdminister, classify: classifyAsUrgent, validate: refuseUndeclared}
)

// Describe returns the declaration of request, which need not be valid. The result is read-only.
func Describe(request *api.Request) *Type {
	switch body := request.Body.(type) {
	case *api.Request_Statement:
		return &statementType
	case *api.Request_Commit:
		return &commitType
	case *api.Request_Finish:
		return &finishType
	case *api.Request_Release:
		return &releaseType
	case *api.Request_KeepAlive:
		return &keepAliveType
	case *api.Request_Status:
		if hasOnlyID(body.Status) {
			return &plainStatusType
		}
		return &statusType
	case *api.Request_ListTransactions:
		return &listTransactionsType
	case *api.Request_RecordNotice:
		return &recordNoticeType
	case *api.Request_RenewLease:
		return &renewLeaseType
	case *api.Request_ResolveAbsent:
		return &resolveAbsentType
	case *api.Request_Read:
		if body.Read.GetSnapshotId() != 0 {
			return &snapshotReadType
		}
		return &readType
	case *api.Request_Pin:
		return &pinType
	case *api.Request_Unpin:
		return &unpinType
	case *api.Request_Cut:
		return &cutType
	case *api.Request_Restore:
		return &restoreType
	case *api.Request_AcquirePermits:
		return &acquirePermitsType
	case *api.Request_GetFeeds:
		if body.GetFeeds.GetName() == "" {
			return &feedListingType
		}
		return &feedLookupType
	case *api.Request_UpdateFeed:
		return &updateFeedType
	case *api.Request_SyncFeeds:
		return &syncFeedsType
	case *api.Request_CheckForks:
		return &checkForksType
	case *api.Request_ReadChanges:
		return &readChangesType
	case *api.Request_GetSnapshots:
		if body.GetSnapshots.GetName() == "" {
			return &snapshotListingType
		}
		return &snapshotLookupType
	case *api.Request_UpdateSnapshot:
		return &updateSnapshotType
	case *api.Request_SyncSnapshots:
		return &syncSnapshotsType
	case *api.Request_Locate:
		return &locateType
	case *api.Request_TransferLeader, *api.Request_MoveReplica:
		return &placementType
	case *api.Request_LogCheck:
		return &logCheckType
	case *api.Request_Split:
		return &splitType
	case *api.Request_GetRoutes:
		if body.GetRoutes.GetPartitionId() == 0 && !body.GetRoutes.IsLeaderWatch() {
			return &routeListingType
		}
		return &routeLookupType
	case *api.Request_GetNodeStatus:
		return &nodeStatusType
	case *api.Request_Drain:
		return &drainType
	case *api.Request_FindSplitKey, *api.Request_GetDigest:
		return &listingNodeCommandType
	case *api.Request_Announce, *api.Request_Leave, *api.Request_AcceptLoss, *api.Request_Bootstrap:
		return &nodeCommandType
	case *api.Request_BackupTask:
		return &backupTaskType
	case *api.Request_LockRecovery, *api.Request_ResumePartition, *api.Request_AbandonVoters:
		return &recoveryType
	case *api.Request_ListIncomplete:
		return &lossListingType
	}
	return &undeclaredType
}

// hasOnlyID reports whether status is a mere read. Every other field, known or not, aborts the
// transaction or belongs to the protocol between participants.
func hasOnlyID(status *api.Status) bool {
	return status.SizeVT() == (&api.Status{TransactionId: status.GetTransactionId()}).SizeVT()
}
