package requests

import "github.com/handoffdb/handoffdb/api"

var (
	statementType        = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitStatement, classify: classifyStatement, validate: validateStatement, IsDroppedIfLate: true}
	commitType           = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitCommit, classify: classifyCommit, validate: validateCommit, IsDroppedIfLate: true}
	finishType           = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitFinish, classify: classifyAsUrgent, validate: validateFinish, IsOneWay: true}
	releaseType          = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitRelease, classify: classifyAsUrgent, validate: validateRelease}
	keepAliveType        = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitKeepAlive, classify: classifyAsStarted, IsOneWay: true}
	statusType           = Type{Handler: HandlerTransactions, Access: AccessWrite, visitScope: visitStatus, classify: classifyStatus, validate: validateStatus}
	plainStatusType      = Type{Handler: HandlerTransactions, Access: AccessRead, visitScope: visitStatus, classify: classifyStatus, validate: validateStatus}
	listTransactionsType = Type{Handler: HandlerTransactions, Access: AccessInspect, classify: classifyAsBulk, IsListing: true}
	recordNoticeType     = Type{Handler: HandlerResolver, Access: AccessAdminister, classify: classifyAsStarted, validate: validateRecordNotice, IsOneWay: true}
	resolveAbsentType    = Type{Handler: HandlerResolver, Access: AccessAdminister, classify: classifyAsBulk}

	readType         = Type{Handler: HandlerReads, Access: AccessRead, visitScope: visitRead, classify: classifyByPriority, validate: validateRead, IsDroppedIfLate: true}
	snapshotReadType = Type{Handler: HandlerSnapshots, Access: AccessRead, visitScope: visitRead, classify: classifyByPriority, validate: validateRead, IsDroppedIfLate: true}
	pinType          = Type{Handler: HandlerSnapshots, Access: AccessRead, visitScope: visitPin, classify: classifyBySize, validate: validatePin, IsDroppedIfLate: true}
	// An Unpin must not overtake its Pin, so they have the same class. Only the opener of a snapshot knows its random ID.
	unpinType = Type{Handler: HandlerSnapshots, Access: AccessRead, visitScope: visitNothing, classify: classifyBySize, validate: validateUnpin, IsOneWay: true}
	// A client that relays a cut can delay commits and advance clocks, as a transaction can.
	cutType     = Type{Handler: HandlerCuts, Access: AccessWrite, classify: classifyAsUrgent}
	restoreType = Type{Handler: HandlerRestore, Access: AccessAdminister, classify: classifyAsBulk, validate: validateRestore}

	acquirePermitsType = Type{Handler: HandlerAdmission, Access: AccessRead, visitScope: visitNothing, classify: classifyAsUrgent}
	feedLookupType     = Type{Handler: HandlerFeeds, Access: AccessRead, visitScope: visitNothing, classify: classifyBySize, validate: validateGetFeeds}
	feedListingType    = Type{Handler: HandlerFeeds, Access: AccessInspect, classify: classifyBySize, validate: validateGetFeeds}
	updateFeedType     = Type{Handler: HandlerFeeds, Access: AccessAdminister, classify: classifyBySize, validate: validateUpdateFeed}
	syncFeedsType      = Type{Handler: HandlerFeeds, Access: AccessAdminister, classify: classifyAsBulk, validate: validateSyncFeeds}
	readChangesType    = Type{Handler: HandlerFeeds, Access: AccessRead, visitScope: visitReadChanges, classify: classifyBySize, validate: validateReadChanges}

	snapshotLookupType  = Type{Handler: HandlerSnapshotCatalog, Access: AccessRead, visitScope: visitNothing, classify: classifyBySize, validate: validateGetSnapshots}
	snapshotListingType = Type{Handler: HandlerSnapshotCatalog, Access: AccessInspect, classify: classifyBySize, validate: validateGetSnapshots}
	updateSnapshotType  = Type{Handler: HandlerSnapshotCatalog, Access: AccessAdminister, classify: classifyBySize, validate: validateUpdateSnapshot}
	syncSnapshotsType   = Type{Handler: HandlerSnapshots, Access: AccessAdminister, classify: classifyAsBulk, validate: validateSyncSnapshots}

	locateType    = Type{Handler: HandlerLeader, Access: AccessRead, visitScope: visitNothing, classify: classifyAsUrgent}
	placementType = Type{Handler: HandlerLeader, Access: AccessAdminister, classify: classifyAsUrgent}
	splitType     = Type{Handler: HandlerLeader, Access: AccessAdminister, classify: classifyAsUrgent, validate: validateSplit}

	routeLookupType  = Type{Handler: HandlerNode, Access: AccessRead, visitScope: visitNothing, classify: classifyAsUrgent}
	routeListingType = Type{Handler: HandlerNode, Access: AccessRead, visitScope: visitNothing, classify: classifyAsUrgent, IsListing: true}
	// Only the client of a session knows its random ID.
	renewLeaseType         = Type{Handler: HandlerNode, Access: AccessWrite, visitScope: visitNothing, classify: classifyAsUrgent}
	nodeStatusType         = Type{Handler: HandlerNode, Access: AccessInspect, classify: classifyAsUrgent, IsListing: true}
	listingNodeCommandType = Type{Handler: HandlerNode, Access: AccessAdminister, classify: classifyAsUrgent, IsListing: true}
	nodeCommandType        = Type{Handler: HandlerNode, Access: AccessAdminister, classify: classifyAsUrgent}
	backupTaskType         = Type{Handler: HandlerProcess, Access: AccessAdminister, classify: classifyAsUrgent}
	recoveryType           = Type{Handler: HandlerRecovery, Access: AccessAdminister, classify: classifyAsUrgent}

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
	case *api.Request_TransferLeader, *api.Request_MoveReplica, *api.Request_LogCheck:
		return &placementType
	case *api.Request_Split:
		return &splitType
	case *api.Request_GetRoutes:
		if body.GetRoutes.GetPartitionId() == 0 && !body.GetRoutes.IsLeaderWatch() {
			return &routeListingType
		}
		return &routeLookupType
	case *api.Request_GetNodeStatus:
		return &nodeStatusType
	case *api.Request_Drain, *api.Request_FindSplitKey, *api.Request_GetDigest:
		return &listingNodeCommandType
	case *api.Request_Announce, *api.Request_Leave, *api.Request_AcceptLoss, *api.Request_Bootstrap:
		return &nodeCommandType
	case *api.Request_BackupTask:
		return &backupTaskType
	case *api.Request_LockRecovery, *api.Request_ResumePartition, *api.Request_AbandonVoters, *api.Request_ListIncomplete:
		return &recoveryType
	}
	return &undeclaredType
}

// hasOnlyID reports whether status is a mere read. Every other field, known or not, aborts the
// transaction or belongs to the protocol between participants.
func hasOnlyID(status *api.Status) bool {
	return status.SizeVT() == (&api.Status{TransactionId: status.GetTransactionId()}).SizeVT()
}
