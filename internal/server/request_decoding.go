package server

import (
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/transport/wirescan"
	"github.com/handoffdb/handoffdb/internal/util/quota"
)

var requestDescriptor = (*api.Request)(nil).ProtoReflect().Descriptor()

// receivedRequest is a client's request with the reservations for its memory.
type receivedRequest struct {
	request *api.Request
	// refusal, if not nil, is the response to a request that must not be executed.
	refusal *api.Response
	// release is nil without a reservation, and may be called repeatedly.
	release func()
}

// receiveRequest returns the next request. After an error nothing is reserved, and the
// connection must be closed.
func (c *clientSession) receiveRequest() (received receivedRequest, err error) {
	switch err = c.decodeRequest(&received); {
	case errors.Is(err, wirescan.ErrTooManyElements):
		received.refusal = api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "%v", err)
	case err != nil:
		if received.release != nil {
			received.release()
		}
		return receivedRequest{}, err
	default:
		received.refusal = c.authorizeRequest(received.request)
	}
	if renewal := received.request.GetRenewLease(); renewal != nil && received.refusal == nil {
		received.refusal = c.acceptRenewal(renewal)
	}
	// The placement controller moves leaders away from a node that counts refusals.
	if acquire := received.request.GetAcquirePermits(); acquire != nil && c.caller.Role == security.RoleReader {
		acquire.RefusedCount = 0
	}
	return received, nil
}

// decodeRequest waits for the memory of a large request before it reads it, for that of many
// elements before it decodes them, and for that of a listing before it returns. With
// wirescan.ErrTooManyElements, the request has its ID but no body.
func (c *clientSession) decodeRequest(received *receivedRequest) error {
	encoded, err := c.readFrame(received)
	if err != nil {
		return err
	}
	overheadBytes, scanErr := wirescan.MeasureOverhead(encoded, requestDescriptor)
	switch {
	case errors.Is(scanErr, wirescan.ErrTooManyElements):
		encoded = wirescan.ExtractScalars(encoded, requestDescriptor)
	case scanErr != nil:
		return scanErr
	case overheadBytes >= wirescan.MinMeteredBytes:
		if err := c.reserveMemory(received, c.decodedRequests, overheadBytes); err != nil {
			return err
		}
	}
	if received.request, err = requests.Decode(encoded); err != nil {
		return fmt.Errorf("decode request of %d bytes: %w", len(encoded), err)
	}
	if requests.Describe(received.request).IsListing {
		return c.reserveMemory(received, c.Account, listingBytes)
	}
	return scanErr
}

func (c *clientSession) readFrame(received *receivedRequest) ([]byte, error) {
	byteCount, err := c.PeekFrameBytes()
	if err != nil {
		return nil, err
	}
	if byteCount >= api.LargeMessageBytes {
		if err := c.reserveMemory(received, c.requests, byteCount); err != nil {
			return nil, err
		}
		c.isReceiving.Store(true)
		defer c.isReceiving.Store(false)
	}
	return c.ReceiveFrame()
}

// reserveMemory waits for byteCount bytes of account, and adds them to received.release. All
// requests reserve from the pools in the same order, so they cannot deadlock.
func (c *clientSession) reserveMemory(received *receivedRequest, account *quota.Account, byteCount int) error {
	// A request that needs a reservation also takes too long for the loop to decode or answer.
	c.LeaveLoop()
	if !account.TryReserve(byteCount) && account.Wait(c.limited.Context, byteCount) != nil {
		return net.ErrClosed
	}
	releasePrevious := received.release
	received.release = sync.OnceFunc(func() {
		if account.Release(byteCount); releasePrevious != nil {
			releasePrevious()
		}
	})
	return nil
}
