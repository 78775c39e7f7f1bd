//go:build !linux || android

package folder

// Birth returns 0. On Apple's systems and Windows a copy can keep a file's time of birth, and Android before version 11
// kills a process that asks for it.
func Birth(string) int64 { return 0 }

// KeyBirth returns 0 too.
func KeyBirth(string) int64 { return 0 }
