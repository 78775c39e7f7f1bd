package hosted

func (s shelf) HearsSibling() bool { return s.config.Seats.ListHolds(s.config.ID) }
