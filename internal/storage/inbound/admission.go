package inbound

import "context"

type admissionKey struct{}

// WithAdmissionHook returns the context of a request whose handler calls onAdmission through [ReportAdmission].
func WithAdmissionHook(ctx context.Context, onAdmission func()) context.Context {
	return context.WithValue(ctx, admissionKey{}, onAdmission)
}

// ReportAdmission tells the listener that an upload is authenticated and has a slot or a job, so that
// its body does not count toward the memory of open requests, and its connection keeps its part of the reserve.
func ReportAdmission(ctx context.Context) {
	if onAdmission, ok := ctx.Value(admissionKey{}).(func()); ok {
		onAdmission()
	}
}
