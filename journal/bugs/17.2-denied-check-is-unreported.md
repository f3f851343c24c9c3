# 17.2 A denied check of Azure's settings is not reported

Status: fixed. Found by an independent model's check of 0.4.

**Cause.** The documented role cannot read the Blob service's properties, and the denial was dropped. So nothing mentioned soft delete.

**Fix.** A denied check of the service or the container yields advice that names what to check by hand.

**Tests.** `TestDeniedCheckOfSettingsIsReported` in `internal/objectstore/azure`. Case `clouds/azure-soft-delete-unreported`.
