package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
)

// Unit tells a key's devices apart, for their pushes.
type Unit uint32

// EndpointSum stands for the endpoint of a subscription.
type EndpointSum uint32

// AnyEndpoint stands for whichever the keepers have.
const AnyEndpoint EndpointSum = math.MaxUint32

// SumOf returns that of an endpoint.
func SumOf(endpoint string) EndpointSum {
	sum := sha256.Sum256([]byte(endpoint))
	return min(max(1, EndpointSum(binary.BigEndian.Uint32(sum[:]))), AnyEndpoint-1)
}
