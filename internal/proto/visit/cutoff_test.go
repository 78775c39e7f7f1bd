package visit

func (n *node) HearsSibling() bool { return true }
