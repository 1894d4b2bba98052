# Untried: no Kubernetes cluster has run this. It needs the image of Containerfile, and the credentials:
#   meander credentials keys --host meander-gateway,meander-gateway.NAMESPACE,meander-gateway.NAMESPACE.svc,meander-gateway.NAMESPACE.svc.cluster.local
#   kubectl create secret generic meander-node --from-file=keys/node
# A cluster is founded only while this exists. Delete it once the cluster serves, so that empty volumes never found another:
#   kubectl create configmap meander-init --from-literal=init=--init
# Each server gets a machine of its own, and that machine's zone, which Kubernetes 1.35 and later copy to the pod.
# The storage class must have volumeBindingMode: WaitForFirstConsumer. Otherwise volumes are made before the zones are chosen.
# Keep all servers in this one StatefulSet. Several would roll at the same time, and stop two replicas of a range.
apiVersion: v1
kind: Service
metadata: {name: meander}
spec:
  clusterIP: None
  # A server is ready only once it has reached others, so their names must resolve before that.
  publishNotReadyAddresses: true
  selector: {app: meander-server}
  ports: [{name: server, port: 7402}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: meander}
spec:
  serviceName: meander
  replicas: 3
  # The founder waits to hear from the others, so they must start together.
  podManagementPolicy: Parallel
  # A server is ready once it has caught up, so a new image or new options roll by themselves, a pod at a time.
  # For a large cluster, set this to OnDelete and use roll-by-zone.
  updateStrategy: {type: RollingUpdate}
  # CoreDNS may give out a pod's former address for 30 s.
  minReadySeconds: 35
  selector: {matchLabels: {app: meander-server}}
  template:
    metadata: {labels: {app: meander-server}}
    spec:
      terminationGracePeriodSeconds: 20
      # By default every mount would open each file of the volume to that group again.
      securityContext: {fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        # The first three wait for a zone each, since a volume stays where it is made. Take this out to run in fewer zones.
        # Take it out as well if two of their volumes are in one zone already, or one of those pods stays Pending.
        # Counting all servers would leave those that restart unplaced while a zone is down.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: meander-server}
            matchExpressions: [{key: apps.kubernetes.io/pod-index, operator: In, values: ["0", "1", "2"]}]
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: meander-server}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: meander-server}}}
      containers:
        - name: server
          image: meander
          imagePullPolicy: IfNotPresent
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            # Java counts a limit but no request, and would start a thread for every core of the machine.
            - {name: CORES, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
            - {name: MEANDER_SERVER_OPTS, value: "-XX:ActiveProcessorCount=$(CORES)"}
            - {name: INIT, valueFrom: {configMapKeyRef: {name: meander-init, key: init, optional: true}}}
          command:
            - sh
            - -c
            - |
              [ "$POD" = meander-0 ] && init=${INIT:-} || init=
              at=meander.$NAMESPACE.svc:7402
              exec meander server --dir /data/server --name "$POD" --zone="$ZONE" --listen 0.0.0.0:7402 --advertise "$POD.$at" \
                --join "meander-0.$at,meander-1.$at,meander-2.$at" --metrics 0.0.0.0:7403 --credentials /keys $init
          ports: [{name: server, containerPort: 7402}, {name: metrics, containerPort: 7403}]
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 5, timeoutSeconds: 3}
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, timeoutSeconds: 3, failureThreshold: 12}
          # Keeps 16 million copies of about 150 bytes in memory: see "Sizing" in docs/operations.md.
          resources: {requests: {cpu: "3", memory: 8Gi}, limits: {memory: 8Gi}}
          volumeMounts: [{name: data, mountPath: /data}, {name: keys, mountPath: /keys, readOnly: true}]
      volumes: [{name: keys, secret: {secretName: meander-node, defaultMode: 0440}}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 25Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: meander}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: meander-server}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: meander-gateway}
spec:
  replicas: 2
  selector: {matchLabels: {app: meander-gateway}}
  template:
    metadata: {labels: {app: meander-gateway}}
    spec:
      securityContext: {fsGroup: 10001}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: meander-gateway}}}
      containers:
        - name: gateway
          image: meander
          imagePullPolicy: IfNotPresent
          env:
            - {name: CORES, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
            - {name: MEANDER_SERVER_OPTS, value: "-XX:ActiveProcessorCount=$(CORES)"}
          # Connections still come for a moment after the pod has begun to end.
          lifecycle: {preStop: {exec: {command: [sleep, "10"]}}}
          args:
            - gateway
            - --join=meander-0.meander:7402,meander-1.meander:7402,meander-2.meander:7402
            - --http=0.0.0.0:7400
            - --resp=0.0.0.0:7401
            - --credentials=/keys
          readinessProbe: {httpGet: {path: /readyz, port: 7400, scheme: HTTPS}, timeoutSeconds: 4}
          resources: {requests: {cpu: "1", memory: 2Gi}, limits: {memory: 2Gi}}
          volumeMounts: [{name: keys, mountPath: /keys, readOnly: true}]
      volumes: [{name: keys, secret: {secretName: meander-node, defaultMode: 0440}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: meander-gateway}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: meander-gateway}}
---
apiVersion: v1
kind: Service
metadata: {name: meander-gateway}
spec:
  selector: {app: meander-gateway}
  ports: [{name: http, port: 7400}, {name: redis, port: 7401}]
