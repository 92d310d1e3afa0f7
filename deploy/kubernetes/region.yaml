# What the zones of one region share.
apiVersion: v1
kind: Service
metadata:
  name: virginia
spec:
  clusterIP: None
  # No node is ready until it has found the others.
  publishNotReadyAddresses: true
  selector: { app: tern, region: virginia }
  ports:
    - { name: tern, port: 7100 }
---
apiVersion: v1
kind: Service
metadata:
  name: virginia-http
spec:
  selector: { app: tern, region: virginia }
  ports:
    - { name: https, port: 7101 }
---
# Where oregon answers once it has been promoted onto these nodes. Until then nothing listens.
apiVersion: v1
kind: Service
metadata:
  name: oregon-promoted
spec:
  selector: { app: tern, region: virginia }
  ports:
    - { name: https, port: 7101, targetPort: promoted }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: virginia
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tern, region: virginia }
