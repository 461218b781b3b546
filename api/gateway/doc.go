// Package gateway is the generated code of the gRPC gateway's API, which
// gateway.proto documents. Go applications use package client instead.
package gateway
