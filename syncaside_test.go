package skein_test

import (
	"errors"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestANodesSyncFailsForAChannelThatIsSetAside(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	id := ann.Ruin()
	Check(ann.Pause())
	err := ann.Node.Sync(Context(t))
	if failed, named := errors.AsType[*skein.ChannelError](err); !named || failed.Channel != id || !errors.Is(err, skein.ErrNotSynced) {
		t.Errorf("Sync gives %v", err)
	}
	Check(ann.Node.Discard(id))
	Check(ann.Node.Sync(Context(t)))
}
