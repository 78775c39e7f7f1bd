package disk

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Windows ignores a file's mode, and gives it the access list of its folder. Outside the user's profile that lets all
// users read. So files and folders are made with a list of their own: the user, the system and the administrators.
var private = sync.OnceValues(func() (*windows.SecurityAttributes, error) {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	list, err := windows.SecurityDescriptorFromString("D:P(A;OICI;FA;;;" + user.User.Sid.String() + ")(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)")
	return &windows.SecurityAttributes{Length: uint32(unsafe.Sizeof(windows.SecurityAttributes{})), SecurityDescriptor: list}, err
})

// makePrivate has create make path with the private access list.
func makePrivate(path string, create func(*uint16, *windows.SecurityAttributes) error) error {
	name, nameErr := windows.UTF16PtrFromString(path)
	security, err := private()
	if err = errors.Join(nameErr, err); err == nil {
		err = create(name, security)
	}
	if err != nil {
		return &fs.PathError{Op: "create", Path: path, Err: err}
	}
	return nil
}

// CreatePrivate makes an empty file that only its owner can read. It fails if there is one.
func CreatePrivate(path string) (file *os.File, err error) {
	err = makePrivate(path, func(name *uint16, security *windows.SecurityAttributes) error {
		const access, sharing = windows.GENERIC_READ | windows.GENERIC_WRITE, windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE
		handle, err := windows.CreateFile(name, access, sharing, security, windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL, 0)
		if err == nil {
			file = os.NewFile(uintptr(handle), path)
		}
		return err
	})
	return file, err
}

func createOrEmpty(path string) (*os.File, error) {
	file, err := CreatePrivate(path)
	if errors.Is(err, fs.ErrExist) {
		return os.OpenFile(path, os.O_RDWR|os.O_TRUNC, 0)
	}
	return file, err
}

func makePrivateFolder(path string) error { return makePrivate(path, windows.CreateDirectory) }

// CheckOwner is for systems that have a root.
func CheckOwner(string) error { return nil }
