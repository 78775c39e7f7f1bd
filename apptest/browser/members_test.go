package browser

import (
	"fmt"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// moderatorsTab opens the page of a node that has created an owned channel with OwnerKey, and returns an invite for writers.
func moderatorsTab(t *testing.T) (tab, skein.Invite) {
	n := startNode(t)
	id := n.call("POST /v1/channels", fmt.Sprintf(`{"name": "club", "owner_key": "%x"}`, OwnerKey.Seed()))["id"]
	b := openTab(t, n.link())
	b.shows("#title", "club")
	return b, Must(skein.ParseInvite(n.call(fmt.Sprintf("GET /v1/channels/%s/invite", id), "")["invite"].(string)))
}

// listed selects a part of m's line in the list of members.
func listed(m *Member, part string) string {
	return fmt.Sprintf("#member-list [title='%v'] %s", m.Node.Key(), part)
}

func TestAnOpenListOfMembersShowsANewcomer(t *testing.T) {
	t.Parallel()
	b, invite := moderatorsTab(t)
	b.click("#members")
	b.shows("#invite-list .role", "writer")
	b.shows(listed(Join(t, invite), ".role"), "writer")
}
