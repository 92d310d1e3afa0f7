# One region of three nodes, one in each zone.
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
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: virginia
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tern, region: virginia }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: virginia
spec:
  serviceName: virginia
  replicas: 3
  # The founders must run together, for "tern init". An update still goes one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: { app: tern, region: virginia }
  template:
    metadata:
      labels: { app: tern, region: virginia }
    spec:
      terminationGracePeriodSeconds: 45
      securityContext: { runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001 }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: { app: tern, region: virginia }
      containers:
        - name: tern
          image: game:1
          command:
            - bash
            - -c
            - sed "s/POD/$HOSTNAME/g" /etc/tern/template/node.toml >/tmp/node.toml &&
              exec /opt/tern/bin/tern node --config /tmp/node.toml
          ports:
            - { name: tern, containerPort: 7100 }
            - { name: https, containerPort: 7101 }
          resources:
            # No limit on CPU: a throttled node looks paused to the others.
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          readinessProbe:
            # While the store is away all nodes fail plain /readyz together, and the Service would
            # be left with none for the tentative calls that they still serve.
            httpGet: { path: "/readyz?tentative=true", port: https, scheme: HTTPS }
            periodSeconds: 2
          livenessProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            initialDelaySeconds: 30
            failureThreshold: 6
          volumeMounts:
            - { name: data, mountPath: /var/lib/tern }
            - { name: template, mountPath: /etc/tern/template }
            - { name: secrets, mountPath: /etc/tern/secrets, readOnly: true }
      volumes:
        - name: template
          configMap: { name: virginia }
        - name: secrets
          secret: { secretName: virginia, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
