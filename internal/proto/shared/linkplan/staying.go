package linkplan

// OnlyStays reports whether the member has no need for links, but for having long been awake.
func (l List) OnlyStays() bool {
	l.open[Stay] = false
	return l.open == [kinds]bool{}
}
