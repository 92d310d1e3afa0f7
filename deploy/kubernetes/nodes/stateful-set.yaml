# The nodes of one zone. Each folder zone-* gives them a name and a place.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: virginia
spec:
  serviceName: virginia
  replicas: 1
  # After a power cut no pod is ready until most are back, so none may wait for another.
  podManagementPolicy: Parallel
  # The zones' sets would otherwise roll at the same time. The guide replaces one pod at a time.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: tern, region: virginia }
  template:
    metadata:
      labels: { app: tern, region: virginia }
    spec:
      terminationGracePeriodSeconds: 60
      securityContext: { runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001 }
      containers:
        - name: tern
          image: game
          args: [node, --config, /etc/tern/config/node.toml]
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['zone']" } } }
            - { name: CORES, valueFrom: { resourceFieldRef: { resource: requests.cpu } } }
            # With no limit on CPU, the JVM would count all of the machine's cores.
            - { name: TERN_JAVA_OPTS, value: "-XX:ActiveProcessorCount=$(CORES)" }
          ports:
            - { name: tern, containerPort: 7100 }
            - { name: https, containerPort: 7101 }
            - { name: promoted, containerPort: 7201 }
          resources:
            # No limit on CPU: a throttled node looks paused to the others.
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          readinessProbe:
            # While the store is away all nodes fail plain /readyz together, and the Service would
            # be left with none for the tentative calls that they still serve.
            httpGet: { path: "/readyz?tentative=true", port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            initialDelaySeconds: 30
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            - { name: data, mountPath: /var/lib/tern }
            - { name: config, mountPath: /etc/tern/config }
            - { name: secrets, mountPath: /etc/tern/secrets, readOnly: true }
      volumes:
        - name: config
          configMap: { name: virginia }
        - name: secrets
          secret: { secretName: virginia, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
