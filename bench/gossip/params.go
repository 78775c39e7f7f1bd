package gossip

import (
	"crypto/sha256"
	"math"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// queueLength is go-waku's bound, in messages, on what waits for one peer and on what waits for the app.
// Past it messages are dropped silently.
const queueLength = 1024

// history is how long a message can be asked for, whatever the heartbeat.
const history = 6 * time.Second

// routerOptions gives gossipsub the tuning, and go-waku's other values where those are not the library's defaults.
func (t Tuning) routerOptions() []pubsub.Option {
	mesh := pubsub.DefaultGossipSubParams()
	mesh.Dlo, mesh.D, mesh.Dhi, mesh.Dlazy = t.Degree, t.Degree, t.MaxDegree, t.Lazy
	mesh.Dscore = min(mesh.Dscore, t.Degree)
	mesh.Dout = min(1, t.Degree/4) // go-waku asks for 3, but the library refuses half the degree or more
	mesh.HeartbeatInterval = t.Heartbeat
	mesh.HistoryGossip, mesh.HistoryLength = t.Rounds, max(t.Rounds, int(history/t.Heartbeat))
	mesh.GossipFactor = 0 // Lazy alone decides; at go-waku's 10 peers the default factor never applies

	version := pubsub.GossipSubID_v11
	if t.IDontWant {
		version = pubsub.GossipSubID_v12
		mesh.IDontWantMessageThreshold, mesh.MaxIDontWantMessages = 0, math.MaxInt
	}
	options := []pubsub.Option{
		pubsub.WithGossipSubParams(mesh),
		pubsub.WithGossipSubProtocols([]protocol.ID{version}, pubsub.GossipSubDefaultFeatures),
		pubsub.WithFloodPublish(t.Flood),
		pubsub.WithPeerOutboundQueueSize(queueLength),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign),
		pubsub.WithNoAuthor(),
		pubsub.WithMessageIdFn(t.messageID),
	}
	if t.Score {
		options = append(options, pubsub.WithPeerScore(peerScore(), &pubsub.PeerScoreThresholds{
			GossipThreshold: -100, PublishThreshold: -1000, GraylistThreshold: -10_000,
		}))
	}
	return options
}

func (t Tuning) messageID(m *pb.Message) string {
	sum := sha256.Sum256(m.GetData())
	return string(sum[:t.IDBytes])
}

// peerScore leaves out the relay's penalty for sharing an address, which no two phones do.
func peerScore() *pubsub.PeerScoreParams {
	return &pubsub.PeerScoreParams{
		Topics:                 map[string]*pubsub.TopicScoreParams{},
		AppSpecificScore:       func(peer.ID) float64 { return 0 },
		BehaviourPenaltyWeight: -10, BehaviourPenaltyDecay: 0.986,
		DecayInterval: 12 * time.Second, DecayToZero: 0.01,
		RetainScore: 10 * time.Minute,
	}
}

// topicScore rewards time in the mesh and being first with a message.
func topicScore() *pubsub.TopicScoreParams {
	return &pubsub.TopicScoreParams{
		TopicWeight:      1,
		TimeInMeshWeight: 0.01, TimeInMeshQuantum: time.Second, TimeInMeshCap: 10,
		FirstMessageDeliveriesWeight: 1, FirstMessageDeliveriesDecay: 0.5, FirstMessageDeliveriesCap: 10,
		InvalidMessageDeliveriesWeight: -100, InvalidMessageDeliveriesDecay: 0.5,
	}
}
