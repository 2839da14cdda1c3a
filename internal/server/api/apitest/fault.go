package apitest

// GetFault returns the argument of the last call of [Server.SetFault], so that another fault can wrap it.
func (s *Server) GetFault() Fault {
	if fault := s.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}
